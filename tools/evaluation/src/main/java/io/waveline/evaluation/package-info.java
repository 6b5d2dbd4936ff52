/** Detection quality against an oracle and published baselines. */
package io.waveline.evaluation;
