/** Where the time of each window went: the messages of {@code timing.proto}, and their figures. */
package io.waveline.cluster.timing;
