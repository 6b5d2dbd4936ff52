/** Competition among the causes of outliers, the alarm gate and the alarm life cycle. */
package io.waveline.detector.inference;
