/** Maintenance of links, devices and regions, as an input of the step. */
package io.waveline.analysis.maintenance;
