/** Builds devices.csv and links.csv from LLDP or NetBox, and keeps a cluster's topology in step. */
package io.waveline.connectors.inventory;
