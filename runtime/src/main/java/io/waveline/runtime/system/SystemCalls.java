package io.waveline.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The socket functions of the C library that neither the JDK nor Netty exposes. */
final class SystemCalls {
  private static final MethodHandle POLL = link("poll", ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle GETSOCKOPT =
      link("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle RECVMMSG =
      link("recvmmsg", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);

  private SystemCalls() {}

  static int poll(MemorySegment requests, long count, int timeoutMs) {
    try {
      return (int) POLL.invokeExact(requests, count, timeoutMs);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call poll", failure);
    }
  }

  static int getsockopt(
      int socket, int level, int name, MemorySegment value, MemorySegment length) {
    try {
      return (int) GETSOCKOPT.invokeExact(socket, level, name, value, length);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call getsockopt", failure);
    }
  }

  static int recvmmsg(int socket, MemorySegment headers, int count) {
    try {
      return (int) RECVMMSG.invokeExact(socket, headers, count, 0, MemorySegment.NULL);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call recvmmsg", failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
