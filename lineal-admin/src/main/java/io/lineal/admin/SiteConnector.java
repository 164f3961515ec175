package io.lineal.admin;

import io.lineal.client.LinealClient;
import io.lineal.config.SiteConfig;
import java.io.IOException;

/** Opens a client of a site, which the caller closes. */
@FunctionalInterface
public interface SiteConnector {
  LinealClient connect(SiteConfig site) throws IOException;
}
