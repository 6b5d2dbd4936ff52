/** The container of the state that one window's step passes to the next, and its migration. */
package io.waveline.window.checkpoint;
