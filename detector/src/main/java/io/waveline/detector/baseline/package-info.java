/** What is normal for the fabric and for each link, and the sequential filter against it. */
package io.waveline.detector.baseline;
