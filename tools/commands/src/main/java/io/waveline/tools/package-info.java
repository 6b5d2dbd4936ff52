/** The commands that need the simulator, and are therefore not part of the product. */
package io.waveline.tools;
