/** The methods that the detector is compared with: an oracle and five published localizers. */
package io.waveline.evaluation.reference;
