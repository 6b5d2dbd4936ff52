/** The simulated fabric: its cabling, its inventory, and the routes that its switches apply. */
package io.waveline.simulator.network;
