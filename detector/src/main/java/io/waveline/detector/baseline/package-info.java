/** What is normal for the fabric and for each link, and the sequential screen against it. */
package io.waveline.detector.baseline;
