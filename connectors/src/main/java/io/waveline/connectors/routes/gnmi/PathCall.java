package io.waveline.connectors.routes.gnmi;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.Consumer;

/** A subscription to one path, beside a switch's main one. */
final class PathCall extends ClientCall.Listener<Gnmi.SubscribeResponse> {
  private final ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call;
  private final Runnable beforeCallback;
  private final Consumer<Gnmi.Notification> onNotification;
  private final Runnable onEnd;
  private boolean isCancelled;

  PathCall(
      ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call,
      Runnable beforeCallback,
      Consumer<Gnmi.Notification> onNotification,
      Runnable onEnd) {
    this.call = call;
    this.beforeCallback = beforeCallback;
    this.onNotification = onNotification;
    this.onEnd = onEnd;
  }

  void start(Metadata headers, Gnmi.SubscribeRequest request) {
    call.start(this, headers);
    call.sendMessage(request);
    call.request(1);
  }

  void cancel() {
    isCancelled = true;
    call.cancel("the subscription has ended", null);
  }

  @Override
  public void onMessage(Gnmi.SubscribeResponse response) {
    if (!isCancelled) {
      call.request(1);
      beforeCallback.run();
      onNotification.accept(response.getUpdate());
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!isCancelled) {
      beforeCallback.run();
      onEnd.run();
    }
  }
}
