/** What the connectors share. Each subpackage reads one kind of input from other systems. */
package io.waveline.connectors;
