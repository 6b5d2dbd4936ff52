/** The deterministic analysis step of one window. */
package io.waveline.window;
