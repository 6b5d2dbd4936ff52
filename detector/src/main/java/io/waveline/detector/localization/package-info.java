/** Shares a window's slow flows among the candidates, and finds where each impairment is. */
package io.waveline.detector.localization;
