/** The per-record work of a worker: classify, trace, count per link and keep the outliers. */
package io.waveline.detector.shard;
