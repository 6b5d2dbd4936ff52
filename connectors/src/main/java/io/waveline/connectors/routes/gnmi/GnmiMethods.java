package io.waveline.connectors.routes.gnmi;

import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;

/** The methods of the gRPC service {@code gnmi.gNMI} that the connector calls. */
public final class GnmiMethods {
  public static final MethodDescriptor<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> SUBSCRIBE =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Gnmi.SubscribeRequest.getDefaultInstance()),
              ProtoUtils.marshaller(Gnmi.SubscribeResponse.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("gnmi.gNMI/Subscribe")
          .build();

  private GnmiMethods() {}
}
