package io.waveline.server.http;

import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/**
 * Discards the rest of a refused request's body after the response. Closing a socket with unread
 * data resets it, so a client that writes its whole body before it reads would miss the response.
 */
final class UnreadBodyFilter extends HttpFilter {
  private static final long serialVersionUID = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    chain.doFilter(request, response);
    boolean hasBody =
        request.getContentLengthLong() > 0 || request.getHeader("Transfer-Encoding") != null;
    // A client that expects 100 Continue reads before it writes.
    if (hasBody
        && response.getStatus() >= HttpServletResponse.SC_BAD_REQUEST
        && request.getHeader("Expect") == null) {
      try {
        response.getOutputStream().close();
        discardBody(request.getInputStream());
      } catch (IOException _) {
        // The client has closed the connection or is idle, and the response has been sent.
      }
    }
  }

  private static void discardBody(InputStream body) throws IOException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    byte[] buffer = new byte[16 << 10];
    boolean hasEnded = false;
    while (!hasEnded && System.nanoTime() - deadlineNs < 0) {
      hasEnded = body.read(buffer) < 0;
    }
  }
}
