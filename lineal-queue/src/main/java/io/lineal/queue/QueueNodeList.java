package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** The addresses of the members in one version of a {@link QueueMembership}. */
public record QueueNodeList(long version, List<QueueNodeAddress> addresses) {
  public static QueueNodeList of(QueueMembership membership) {
    return new QueueNodeList(membership.version(), membership.listAddresses());
  }

  public void write(DataOutput output) throws IOException {
    output.writeLong(version);
    MetadataEncoding.writeList(output, addresses, QueueNodeAddress::write);
  }

  public static QueueNodeList read(DataInput input) throws IOException {
    QueueNodeList nodes =
        new QueueNodeList(
            input.readLong(), MetadataEncoding.readList(input, QueueNodeAddress::read));
    if (nodes.addresses.isEmpty()) {
      throw new IOException("the list of queue nodes is empty");
    }
    return nodes;
  }
}
