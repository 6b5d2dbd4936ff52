/** Black-box check of the promises P1 to P5. */
package io.waveline.checker;
