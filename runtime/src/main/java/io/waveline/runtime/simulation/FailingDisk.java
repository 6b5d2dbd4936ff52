package io.waveline.runtime.simulation;

import io.waveline.runtime.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Injects I/O errors into the operations of a disk and of its open files. */
public final class FailingDisk {
  private FailingDisk() {}

  /** {@code shouldFail} gets the method's name and the path, such as "list spool". */
  public static Disk wrapDisk(Disk disk, Predicate<String> shouldFail) {
    return createProxy(Disk.class, disk, null, shouldFail);
  }

  private static <T> T createProxy(
      Class<T> type, T target, @Nullable Object filePath, Predicate<String> shouldFail) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return Proxy.isProxyClass(arguments[0].getClass())
                    && Proxy.getInvocationHandler(arguments[0])
                        .equals(Proxy.getInvocationHandler(proxy));
              }
              Object path = filePath != null || arguments == null ? filePath : arguments[0];
              if (method.getDeclaringClass() != Object.class
                  && shouldFail.test(method.getName() + " " + path)) {
                throw new IOException(path + ": Input/output error");
              }
              // Its steps can fail one by one.
              if (method.getName().equals("writeAtomically")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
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
