/** What the analysis publishes: window lines, alarm events and their supporting detail. */
package io.waveline.window.verdict;
