package org.lattice.node.signon;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationResponse;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoSuccessResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.HttpException;

/**
 * The organisation's provider, by the code flow with PKCE. Calls block, and may come from any
 * thread. An {@link IOException} means that it could not be asked.
 */
final class Provider {
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int MOST_KEY_BYTES = 1 << 20;
  private static final long REDISCOVER_NANOS = Duration.ofHours(1).toNanos();

  private final SignOnConfig config;
  private final Issuer issuer;
  private final ClientID client;
  private volatile @Nullable Discovery discovery;

  private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator, long nanos) {}

  Provider(SignOnConfig config) {
    this.config = config;
    this.issuer = new Issuer(config.registration().issuer());
    this.client = new ClientID(config.registration().clientId());
  }

  /** Where to send the browser. With {@code afresh}, the provider asks again who is there. */
  URI entrance(Flow flow, URI back, boolean afresh) throws IOException {
    return new AuthenticationRequest.Builder(
            ResponseType.CODE, new Scope("openid", "profile", "email"), client, back)
        .endpointURI(discover().metadata().getAuthorizationEndpointURI())
        .state(flow.state())
        .nonce(flow.nonce())
        .codeChallenge(flow.verifier(), CodeChallengeMethod.S256)
        .prompt(afresh ? new Prompt(Prompt.Type.LOGIN) : null)
        .build()
        .toURI();
  }

  /** What the provider says of the person who came back with this query. */
  Claims claims(Flow flow, URI back, String query) throws IOException {
    Discovery known = discover();
    try {
      AuthorizationCode code = codeIn(query, flow, known.metadata());
      OIDCTokens tokens =
          redeem(new AuthorizationCodeGrant(code, back, flow.verifier()), known.metadata());
      IDTokenClaimsSet claims = known.validator().validate(tokens.getIDToken(), flow.nonce());
      String party = claims.getStringClaim("azp");
      if (party == null ? claims.getAudience().size() > 1 : !party.equals(client.getValue())) {
        throw new BadJOSEException("Its audience includes another client");
      }
      URI more = known.metadata().getUserInfoEndpointURI();
      return more == null || isWhole(claims)
          ? new Claims(claims, new ClaimsSet(), null)
          : withUserInfo(claims, more, tokens);
    } catch (KeySourceException e) {
      throw new IOException(e.getMessage(), e);
    } catch (ParseException | BadJOSEException | JOSEException e) {
      throw SignOn.refusal("The provider's answer was refused: " + e.getMessage());
    }
  }

  private AuthorizationCode codeIn(String query, Flow flow, OIDCProviderMetadata metadata)
      throws ParseException {
    var answer = AuthorizationResponse.parse(URI.create("/"), URLUtils.parseParameters(query));
    if (!flow.state().equals(answer.getState())) {
      throw SignOn.refusal("This sign-in has the state of another. Start again.");
    }
    // RFC 9207.
    if (answer.getIssuer() == null
        ? metadata.supportsAuthorizationResponseIssuerParam()
        : !answer.getIssuer().equals(issuer)) {
      throw new ParseException("It is from another issuer");
    }
    if (!answer.indicatesSuccess()) {
      throw refusedBy(answer.toErrorResponse().getErrorObject());
    }
    AuthorizationCode code = answer.toSuccessResponse().getAuthorizationCode();
    if (code == null) {
      throw new ParseException("It has no code");
    }
    return code;
  }

  private OIDCTokens redeem(AuthorizationCodeGrant grant, OIDCProviderMetadata metadata)
      throws IOException, ParseException {
    Secret secret = new Secret(config.registration().readSecret());
    var methods = metadata.getTokenEndpointAuthMethods();
    ClientAuthentication proof =
        methods == null || methods.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)
            ? new ClientSecretBasic(client, secret)
            : new ClientSecretPost(client, secret);
    var request = new TokenRequest.Builder(metadata.getTokenEndpointURI(), proof, grant).build();
    TokenResponse response = OIDCTokenResponseParser.parse(send(request.toHTTPRequest()));
    if (!response.indicatesSuccess()) {
      throw refusedBy(response.toErrorResponse().getErrorObject());
    }
    OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
    if (tokens.getIDToken() == null) {
      throw new ParseException("It has no ID token");
    }
    return tokens;
  }

  /** A provider need put no more than the subject into the ID token. */
  private boolean isWhole(ClaimsSet token) {
    List<String> wanted = new ArrayList<>(List.of("name", config.subjectClaim()));
    if (config.newcomers().admitted()) {
      wanted.add(config.newcomers().claim());
      if (config.newcomers().claim().equals(Claims.EMAIL)) {
        wanted.add(Claims.VERIFIED);
      }
    }
    return wanted.stream().allMatch(name -> token.getClaim(name) != null);
  }

  /** Whether the sign-in can do without it depends on whether it makes an account. */
  private static Claims withUserInfo(IDTokenClaimsSet claims, URI endpoint, OIDCTokens tokens)
      throws ParseException {
    UserInfo info;
    try {
      info = userInfo(new UserInfoRequest(endpoint, tokens.getAccessToken()));
    } catch (IOException | ParseException | java.text.ParseException e) {
      return new Claims(claims, new ClaimsSet(), e);
    }
    if (!info.getSubject().equals(claims.getSubject())) {
      throw new ParseException("Its user info is not about the same subject");
    }
    return new Claims(claims, info, null);
  }

  private static UserInfo userInfo(UserInfoRequest request)
      throws IOException, ParseException, java.text.ParseException {
    HTTPResponse answer = send(request.toHTTPRequest());
    var response = UserInfoSuccessResponse.parse(answer);
    if (response.getUserInfo() != null) {
      return response.getUserInfo();
    }
    // It comes straight from the provider, as plain JSON would, so its signature adds nothing.
    JWTClaimsSet signed = response.getUserInfoJWT().getJWTClaimsSet();
    if (signed == null) {
      throw new ParseException("It is encrypted");
    }
    return UserInfo.parse(signed.toString());
  }

  private static HTTPResponse send(HTTPRequest request) throws IOException {
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    HTTPResponse response = request.send();
    if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
      throw new IOException(request.getURI() + " answered " + response.getStatusCode());
    }
    return response;
  }

  private static HttpException refusedBy(ErrorObject error) {
    String cause = requireNonNullElse(error.getCode(), "status " + error.getHTTPStatusCode());
    return SignOn.refusal(
        "The provider refused the sign-in: " + requireNonNullElse(error.getDescription(), cause));
  }

  private Discovery discover() throws IOException {
    Discovery known = discovery;
    if (known == null || System.nanoTime() - known.nanos() > REDISCOVER_NANOS) {
      OIDCProviderMetadata metadata = metadata();
      var keys =
          JWKSourceBuilder.create(
                  metadata.getJWKSetURI().toURL(),
                  new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_KEY_BYTES))
              .refreshAheadCache(false)
              // Only the provider's own tokens can name a new key, so nobody can cause a flood.
              .rateLimited(false)
              .build();
      var selector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
      known =
          new Discovery(
              metadata, new IDTokenValidator(issuer, client, selector, null), System.nanoTime());
      discovery = known;
    }
    return known;
  }

  private OIDCProviderMetadata metadata() throws IOException {
    OIDCProviderMetadata metadata;
    try {
      metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    } catch (GeneralException e) {
      throw new IOException(e.getMessage(), e);
    }
    URI tokens = metadata.getTokenEndpointURI();
    URI info = metadata.getUserInfoEndpointURI();
    if (!Stream.of(
            metadata.getAuthorizationEndpointURI(),
            metadata.getJWKSetURI(),
            tokens,
            info == null ? tokens : info)
        .allMatch(url -> SignOnConfig.isSecure(String.valueOf(url)))) {
      throw new IOException("one of its endpoints is missing, or does not use HTTPS");
    }
    return metadata;
  }
}
