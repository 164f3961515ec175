package io.lineal.security;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.GeneralName;

/** Matches a host with a certificate as HTTPS does. The JDK does that only within a handshake. */
public final class CertificateHosts {
  private CertificateHosts() {}

  /** Throws unless {@code certificate} is valid for {@code host}. */
  public static void checkHost(X509Certificate certificate, String host)
      throws SSLPeerUnverifiedException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    List<String> names =
        listNames(certificate, address == null ? GeneralName.dNSName : GeneralName.iPAddress);
    if (names.isEmpty() && address == null) {
      X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
      names =
          Arrays.stream(subject.getRDNs(BCStyle.CN))
              .map(name -> name.getFirst().getValue().toString())
              .toList();
    }
    if (names.stream()
        .noneMatch(
            name ->
                address == null
                    ? matchesDnsName(name, host)
                    : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)))) {
      throw new SSLPeerUnverifiedException(
          "the certificate of %s is not valid for the host %s"
              .formatted(certificate.getSubjectX500Principal(), host));
    }
  }

  private static boolean matchesDnsName(String name, String host) {
    String pattern = Pattern.quote(name).replace("*", "\\E[^.]*\\Q") + "\\.?";
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).matcher(host).matches();
  }

  private static List<String> listNames(X509Certificate certificate, int type)
      throws SSLPeerUnverifiedException {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return Objects.requireNonNullElse(names, List.<List<?>>of()).stream()
          .filter(name -> name.getFirst().equals(type))
          .map(name -> name.get(1).toString())
          .toList();
    } catch (CertificateParsingException e) {
      throw new SSLPeerUnverifiedException("the alternative names are invalid: " + e.getMessage());
    }
  }
}
