package io.lineal.simulator;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;

/** Derives coverage and the trace from the messages that replicas receive. */
final class MessageObserver {
  private final Environment environment;

  MessageObserver(Environment environment) {
    this.environment = environment;
  }

  void observe(Node source, Node target, byte[] bytes) {
    Message message = MessageCodec.decode(bytes);
    environment.trace("%s -> %s %s", source, target, message);
    switch (message) {
      case Message.Forward _ -> environment.count(Coverage.FORWARD);
      case Message.Handover _ -> environment.count(Coverage.HANDOVER);
      case Message.Heartbeat heartbeat when !heartbeat.applied().isComplete() ->
          environment.count(Coverage.INCOMPLETE_REPLICA);
      case Message.StreamBatch batch
          when batch.origin() != source.site && batch.mutations().length > 0 ->
          environment.count(Coverage.RELAY);
      case Message.ForwardReply reply when reply.copy().length > 0 ->
          environment.count(Coverage.RECORD_COPY);
      case Message.CopyPage _ when source.site == target.site ->
          environment.count(Coverage.LOCAL_COPY);
      default -> {}
    }
  }
}
