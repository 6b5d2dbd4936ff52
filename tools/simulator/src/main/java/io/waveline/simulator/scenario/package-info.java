/** The scenario file format: defaults, inheritance, parameter draws and validation. */
package io.waveline.simulator.scenario;
