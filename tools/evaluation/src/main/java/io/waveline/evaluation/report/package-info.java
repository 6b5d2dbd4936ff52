/** Tables and plots of evaluation results. */
package io.waveline.evaluation.report;
