/**
 * Drains of links: what the localizer observes of them in a window, and how that advances them. No
 * verdict depends on anything in this package.
 */
package io.waveline.drain.state;
