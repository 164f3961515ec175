package io.lineal.store.disk;

import java.io.IOException;
import java.util.List;

/** The files of one store. All methods block. {@code toString} returns the path, for messages. */
public interface StoreDirectory {
  List<String> listFiles() throws IOException;

  /** Creates the file if it is missing. Its name is durable after the next {@link #sync}. */
  StoreFile openFile(String name) throws IOException;

  /** Does nothing if the file is missing. */
  void deleteFile(String name) throws IOException;

  void sync() throws IOException;
}
