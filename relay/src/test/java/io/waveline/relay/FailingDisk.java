package io.waveline.relay;

import io.waveline.runtime.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Injects I/O errors into the operations of a disk and of its open files. */
final class FailingDisk {
  private FailingDisk() {}

  /** {@code shouldFail} gets the method's name and the path, such as "list spool". */
  static Disk wrapDisk(Disk disk, Predicate<String> shouldFail) {
    return createProxy(Disk.class, disk, null, shouldFail);
  }

  private static <T> T createProxy(
      Class<T> type, T target, @Nullable Object filePath, Predicate<String> shouldFail) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object path = filePath != null || arguments == null ? filePath : arguments[0];
              if (shouldFail.test(method.getName() + " " + path)) {
                throw new IOException(path + ": Input/output error");
              }
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof Disk.File file
                    ? createProxy(Disk.File.class, file, path, shouldFail)
                    : result;
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            }));
  }
}
